from skerry.model.roll_call import RollCall


def test_a_few_peers_are_all_asked_in_every_round():
    roll_call = RollCall(3, at_once=32)
    for _ in range(3):
        assert sorted(roll_call.next_round([0, 1, 2, 4, 5])) == [0, 1, 2, 4, 5]


def test_many_silent_peers_are_asked_slowly_and_each_in_its_turn():
    roll_call, peers = RollCall(0, at_once=32), range(1, 101)
    roll_call.next_round(peers)
    asked = [peer for _ in range(50) for peer in roll_call.next_round(peers)]
    assert sorted(asked) == list(peers)


def test_answers_bring_the_pace_back():
    roll_call, unheard = RollCall(0, at_once=32), set(range(1, 201))
    for _ in range(3):
        roll_call.next_round(unheard)
    sizes = []
    for _ in range(6):
        unheard -= set(asked := roll_call.next_round(unheard))
        sizes.append(len(asked))
    assert sizes == [2, 6, 14, 30, 32, 32]
