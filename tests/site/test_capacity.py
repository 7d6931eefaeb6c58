"""What `status` says of a site's limit, and of the loss of a machine."""

from dataclasses import replace

from soundfix.site.balancing.capacity import NodeLoad, capacity_of


def ring(cores):
    """Each of three nodes holds one part, and stands by for the next."""
    return {
        f"n{each}": NodeLoad(
            cores=cores,
            speed=1.0,
            serving_cores=0.8,
            held={f"part/{each}": 0.7},
            standing_by={f"part/{(each + 1) % 3}": 0.2},
            is_replica=True,
        )
        for each in range(3)
    }


def test_a_site_with_room_survives_a_loss():
    capacity = capacity_of(ring(4.0), 3)
    assert (capacity.used_share, capacity.busiest_part_share) == (0.42, 0.7)
    assert (capacity.used_share_after_loss, capacity.survives_loss, capacity.risks) == (0.6, True, [])


def test_a_site_that_keeps_up_may_still_be_too_full_to_lose_a_machine():
    capacity = capacity_of(ring(2.0), 3)
    assert capacity.used_share == 0.85 and not capacity.survives_loss
    assert capacity.risks == ["without n2, n1 would need 120% of its cores"]


def test_a_slow_heir_needs_more_of_its_cores():
    nodes = ring(4.0)
    nodes["n1"] = replace(nodes["n1"], speed=0.2)
    assert capacity_of(nodes, 3).risks == ["without n2, n1 would need 150% of its cores"]


def test_after_one_loss_it_names_the_log_and_the_part_with_no_standby():
    nodes = ring(8.0)
    del nodes["n2"]
    assert capacity_of(nodes, 3).risks == [
        "the log would lose its majority",
        "no standby is ready for part/0",
    ]


def test_one_node_survives_no_loss():
    capacity = capacity_of({"n0": ring(4.0)["n0"]}, 1)
    assert capacity.used_share_after_loss is None and not capacity.survives_loss
