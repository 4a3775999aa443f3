# Bug 2260: a node took a text for another value

Found by a tester of release 0.5.0 (a model), or while fixing what that tester found.

## How it showed

A leap second became the second before it, 9007199254740993 became the double below it, and 1e-400 became 0. A UUID with a misplaced dash, the map key `"007"`, Base64 with spare bits and overlong UTF-8 all came back as something else.

## Cause

The JDK's and Jackson's parsers are lenient, and the codecs took whatever they gave.

## Fix

Each is refused. Saved proofs may have such arguments, so proofs have format 5, and those of format 4 run again under `Version5`.

For floats and doubles there were three rules to choose from:

| Rule | Why not, or why |
|---|---|
| The text equals what Java prints, by value | It refuses C's 0.10000000000000001 and JavaScript's 5e-324 |
| The value is within one unit of the text's last digit | It takes 131072.01 for the float that prints as 131072.02 |
| The value, rounded to as many digits, gives the text | Chosen. A float also takes the doubles that a JavaScript client makes of it |

A printer that gives digits which read back rightly, but are not the nearest, is refused for those numbers.

## Test

`ExactTextsTest`, which also shows that the old rules took each text, and `RefusedReadsTest`.

## Cost

On a busy machine, in three runs each: an argument of a page took 0.54 to 0.73 µs before and 0.58 to 0.78 µs after. A text of 110 KB with accents went from about 0.5 to 0.7 ms, and a double of 17 digits from about 0.7 to 0.95 µs.
