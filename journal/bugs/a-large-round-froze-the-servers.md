# A large round froze the servers

**Who found it.** An independent test of extreme settings.

**How it showed.** With `round_steps = 3000`, all training stood still again and again, for up to 10.6 s, with 192 refused steps and 32 elections.

**Cause.** `Repair._refill_steps` listed all waiting gradients anew for each of them, without letting the server do anything else.

**Fix.** It passes over the gradients that the server holds, and lists them again only if the log has moved during a fetch.

**Test.** `test_the_gradients_of_a_large_round_are_not_listed_anew_for_each`.
