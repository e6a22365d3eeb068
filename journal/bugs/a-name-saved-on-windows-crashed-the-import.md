# A name saved on Windows crashed the import

Found by tests of the importers on hand-made networks.

**How it showed.** A bus with an accent, in Windows-1252, gave a bare `UnicodeDecodeError`.

**Cause.** The engine passes a name's bytes on, and its binding reads them as UTF-8.

**Fix.** The error shows the name, and says to save the files as UTF-8. The encoding is not guessed.

**Cost.** None.

**Test.** `test_a_name_in_another_encoding_is_refused_with_the_cause`.
