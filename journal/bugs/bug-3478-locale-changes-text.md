# 3478: With no locale, commands changed text

- **Found by** a tester of outside calls and commands (a model).
- **How it showed.** `export --from --prefix` wrote 0 of 3 rows (`archive-export-misses-rows-in-posix-locale`), and `config` and `apply` turned an audience's letter into a question mark (`config-spoils-audience-in-posix-locale`).
- **Cause.** Only two commands checked their arguments for what the JVM could not decode, and output had the locale's charset.
- **Fix.** `Main` checks every argument, and output is UTF-8.
- **Test.** `CommandsTest.noCommandTakesAGarbledArgumentOrGarblesItsOutput`.
