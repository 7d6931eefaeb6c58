"""The feed's order rules, checked naively over a whole feed."""


def check_order(revisions):
    """Assert the rules, and return the newest revision of each event."""
    newest, owners, last = {}, {}, None
    for revision in revisions:
        line = revision.location
        if last:
            assert int(line.cursor) == int(last.cursor) + 1
            assert line.epoch >= last.epoch and line.published >= last.published
        if old := newest.get(line.event):
            assert line.revision > old.location.revision, f"{line.event} repeats a revision"
            assert old.location.status != "retracted"
            for report_id in old.report_ids:
                del owners[report_id]
        else:
            assert line.revision == 1
        for report_id in revision.report_ids:
            assert report_id not in owners, f"{line.event} took a report of {owners[report_id]}"
            owners[report_id] = line.event
        assert (line.ellipse is not None) == (line.status == "located")
        assert line.status != "located" or 0 < line.solved_epoch <= line.epoch
        newest[line.event], last = revision, line
    return newest
