# Three small things in the API and the command line

**Found by** a tester of the API and its guards.

| Bug | Fix | Test |
|---|---|---|
| A body that was declared too large got `100 Continue`, since the daemon reads such a body to spare its client a broken pipe | With `Expect`, it is refused unread | `oversize_body_is_refused_before_it_is_sent.py` |
| `tagflow rescue` took no ID in capitals | It lowers them | `a_rescue_copies_out_the_flows_of_every_released_format_and_changes_no_file` |
| `tagflow list` printed a label's line and paragraph separators as they were | They are escaped, as the marks that turn text already were | `separators_and_turns_of_text_are_escaped` |
