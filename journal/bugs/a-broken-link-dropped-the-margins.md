# A broken link dropped a case's margins

Found by reading the code for what counts as absent.

**How it showed.** A `limits.csv` that was a link to nowhere gave a case without margins, in silence.

**Cause.** `Path::exists` is false for any error. Each optional file was tested that way.

**Fix.** A file is absent only if there is no such name.

**Tests.** `a_broken_link_is_not_taken_for_an_absent_file`.
