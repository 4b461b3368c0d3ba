# An exported `state_dict` lacked a random constant

**How it showed.** A tester of the hospital's side found it. A trunk had a random projection in a buffer that was not
persistent. `export` succeeded, and all keys matched on loading, but that model had an AUROC of 0.000 instead of 1.000.

**Cause.** `export` tried the file on a model that was built with the job's seed, which draws the same constant. The
user's own model does not.

**Fix.** For a model that was given whole, `export` also tries the file on a build with another seed.

**Test.** `tests/learning/test_users_habits.py`: `test_a_state_dict_is_exported_only_if_it_holds_every_random_constant`.

**Cost.** Such a model can be exported only as `model.pt2`, although `load_model` could have loaded its weights.
