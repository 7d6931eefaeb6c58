# Two admins revoked each other

- **Found by** an independent test of the API (by a model).
- **How it showed.** Both got 204, and the site had no admin.
- **Cause.** Each write was conditional only on the token that it revoked.
- **Fix.** The revocation of an admin rests on the versions of all the admin tokens, and the ledger voids the second.
- **Test.** `tests/cluster/test_guarded_writes.py`: `test_two_admins_who_revoke_at_once_leave_one`.
