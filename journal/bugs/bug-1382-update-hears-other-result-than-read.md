# 1382: A constructor changed a value each time it was rebuilt

**Found by** a tester of 0.4.0 (a model), with the script `update-hears-other-result-than-read`.

**How it showed.** A record's constructor escaped `&`. A read heard `R&amp;B` from a call, and an update heard `R&amp;amp;B`. A row gained one more escape
with each update of its other fields.

**Cause.** A value that travels as bytes, or that is copied because it holds a collection, goes through its constructors again. Nothing compared the outcome with the original.
That also held for keys, messages, timers, callbacks, calls within atomic updates, moved calls, calls between versions, and the argument of every client's update.

**Fix.** Wherever a value is encoded so as to be rebuilt, `Program.requireFaithful` rebuilds it and compares the bytes. `RecordCodec.copyOf` does the same for a copy within a node.
A difference fails the call, and the error names the record. A value that is never rebuilt is not refused. The new check replaces the one that `Parsed` made of shard keys alone.

**Test.** `FaithfulCopiesTest` takes each of those ways. All of them failed before the fix, and pass with it.

**Cost.** A type with a constructor that assigns to a component is encoded once more, and in some places decoded once more. Other types cost nothing more.
Stored values that were changed stay so.
