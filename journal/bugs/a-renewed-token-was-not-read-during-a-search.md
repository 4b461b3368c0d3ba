# A renewed token was not read during a search

**How it showed.** An independent test of the PACS connector let tokens last 10 s, and renewed them each second. Three runs in a row ended with a
refused login.

**Cause.** One client served a whole listing, and took a 401 as final.

**Fix.** A 401 makes the client read the list again. If the address has worked, an expired token is waited for as an outage is. A refused password is
still final, as repeating it could lock the account.

**Test.** `test_a_token_is_renewed_during_a_search` in `tests/scans/test_pacs_replies.py`.

**Cost.** None.
