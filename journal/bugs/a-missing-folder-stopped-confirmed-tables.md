# A missing folder stopped confirmed tables

Found by tests of the service on real processes.

**Seen.** With `--forecasts` removed, a post got 200 and no session followed.

**Cause.** One error ended the listing of both folders.

**Fix.** A listing has the tables that were found, and the problem. That sets `table_refused`, since a newer file may be hidden. So does a broken link.

**Cost.** None.

**Test.** `posts_serve_while_the_users_folder_is_missing_and_that_is_named`.
