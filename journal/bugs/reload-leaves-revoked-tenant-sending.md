# A reload did not take a directory from a tenant

**Found by** tests of the operator's tools and of the clients.

**How it showed.** A tenant's late source was waiting. A reload gave its directory to another tenant, whose file of that name was then sent to the first.

**Cause.** A source kept the roots that it had when it was first wanted. One that was open was also sent to its end.

**Fix.** Each try takes the roots afresh. A reload that takes anything from a tenant marks its old roots as revoked, and every read looks at that mark. The source is then opened again under the new ones. A reload that only adds roots disturbs nothing.

**Cost.** When a tenant loses a root, its other sources that are being sent are read once more.

**Tests.** The script `reload_leaves_revoked_tenant_sending.py`, also with `--remove`, and `a_reload_stops_an_open_source_only_if_it_takes_something_from_its_tenant`.
