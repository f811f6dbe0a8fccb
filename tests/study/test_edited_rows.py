"""What `--accept` writes for routes, offers and new rows, and what it leaves alone."""

import pytest

from rbfoundry.core.errors import InputError
from rbfoundry.fleet.inventory.questions import mapping_path
from rbfoundry.study import purchases
from rbfoundry.study.designs import variant_of
from rbfoundry.study.what_ifs import read_what_if
from tests.study.accepts import accepting, files, read
from tests.study.workbooks import designs, north

CHAIN = "Alton,Barry,10,5,direct,1,100,exists", "Barry,Colne,10,5,direct,1,100,exists"


def links_of(path):
    return (path.parent / "links.csv").read_text().splitlines()[1:]


@pytest.mark.parametrize(
    ("offers", "row"),
    [
        ([], "510,65,Barry,1,-"),
        (["Alton,Colne,,,Barry,1,7,could be bought"], "510,65,Barry,1,7"),
        (["Alton,Colne,,12,Barry,1,7,could be bought"], "510,67,Barry,1,7"),
    ],
)
def test_a_route_with_no_quote_is_no_better_than_the_span_that_is_bought_with_it(tmp_path, offers, row):
    path = north(tmp_path, "1 crash", *CHAIN, "Alton,Barry,500,60,direct,1,9,could be bought", *offers)
    design = designs(path)["North"]
    variant = variant_of(design, *read_what_if(design, "buy Alton to Colne via Barry; buy Alton to Barry"))
    assert "Alton to Colne has price 510 and takes" in variant.proviso
    accepting(path, North=variant.name)
    assert links_of(path)[3:] == [f"Alton,Colne,{row},exists"]


@pytest.mark.parametrize(("before", "after"), [(20, 20), (80, 60), (115, 65)])
def test_a_cheaper_span_takes_no_route_below_its_spans(tmp_path, before, after):
    spans = "Alton,Barry,100,5,direct,1,9,exists", "Alton,Barry,50,5,direct,1,9,could be bought", CHAIN[1]
    path = north(tmp_path, "1 crash", *spans, f"Alton,Colne,{before},10,Barry,1,0,exists")
    accepting(path, North="buy Alton to Barry")
    assert links_of(path)[-1] == f"Alton,Colne,{after},10,Barry,1,0,exists"


def test_a_span_under_another_groups_offer_is_replaced_only_for_both(tmp_path):
    links = [f"{ends},10,5,direct,1,100,exists" for ends in ("Dover,Alton", "Barry,Ely", "Dover,Ely")]
    links += ["Alton,Barry,500,5,direct,1,100,could be bought"]
    links += ["Dover,Ely,30,15,Alton > Barry,1,0,could be bought"]
    path = north(tmp_path, "1 crash", *CHAIN, *links, South=("1 crash", "Dover Ely"))
    mapping_path(path).write_text('links.sites.shared = "same"\n')
    before = files(tmp_path)
    with pytest.raises(InputError, match="it would change South too"):
        accepting(path, North="buy Alton to Barry")
    assert files(tmp_path) == before
    accepting(path, North="buy Alton to Barry", South="buy Alton to Barry")
    assert links_of(path)[-1].startswith("Dover,Ely,520,15,")


@pytest.mark.parametrize("blank", ["", "-"])
def test_an_offer_without_a_delay_is_bought_in_its_own_row_and_the_guess_is_named(tmp_path, blank):
    path = north(tmp_path, "1 crash", *CHAIN, f"Alton,Colne,3,{blank},direct,1,500,could be bought")
    said = accepting(path, North="buy Alton to Colne")
    assert links_of(path)[2:] == ["Alton,Colne,3,5,direct,1,500,exists"]
    assert any("The offer gave no delay" in line for line in said)


def test_cells_beside_the_table_outlast_an_emptied_row(tmp_path):
    path = north(tmp_path, "1 crash", f"{CHAIN[0]},Ann,,1.04", f"{CHAIN[1]},Ann,,")
    text = (links := tmp_path / "links.csv").read_text()
    links.write_text(text.replace("Status", "Status,Contact,,Index"))
    mapping_path(path).write_text('links.column."Index" = "ignore"\nlinks.column."Contact" = "ignore"\n')
    accepting(path, North="buy Alton to Barry at price 9, 3 ms, rent 50")
    assert links_of(path)[0] == ",,,,,,,,,,1.04"


@pytest.mark.parametrize("offers", [[], ["Alton,Colne,10,5,direct,1,90,could be bought"]])
def test_a_retired_link_can_be_bought_again(tmp_path, offers):
    route = "Alton,Colne,20,10,Barry,1,0,retired"
    path = north(tmp_path, "1 crash", *CHAIN, route, "Colne,Alton,10,5,direct,1,100,retired", *offers)
    accepting(path, North="buy Alton to Colne at price 10, 5 ms, rent 90")
    assert links_of(path)[2:] == [route, ",,,,,,,", "Alton,Colne,10,5,direct,1,90,exists"]


@pytest.mark.parametrize(
    ("figures", "answers", "read_as"),
    [
        (("5.397,direct,1,4", "7.121,direct,1,4"), "", [(6, 4), (7, 50), (8, 4)]),
        (
            ("5,direct,1,416.250", "5,direct,1,312.125"),
            'links.decimals."Monthly rent (EUR)" = "point"',
            [(5, 416.25), (7, 50), (5, 312.125)],
        ),
    ],
)
def test_a_new_row_leaves_its_neighbours_decimals_as_they_read(tmp_path, figures, answers, read_as):
    path = north(tmp_path, "1 crash", *map("{},10,{},exists".format, ("Alton,Barry", "Barry,Colne"), figures))
    mapping_path(path).write_text(answers)
    accepting(path, North="buy Alton to Colne at price 10, 6.211 ms, rent 50")
    assert [(link.delay, link.rent) for link in read(path).groups[0].links] == read_as


def test_a_new_row_names_the_group_and_site_that_its_neighbour_leaves_blank(tmp_path):
    links = *CHAIN, "Dover,Ely,10,5,direct,1,100,exists"
    path = north(tmp_path, "1 crash", *links, South=("1 crash", "Dover Ely"))
    path.write_text(path.read_text().replace("North,RTU-2,Alton", ",RTU-2,"))
    mapping_path(path).write_text('blank."Group" = "above"\nblank."Substation" = "above"\n')
    accepting(path, North="add a controller at Alton")
    assert path.read_text().splitlines()[-1].startswith("North,RTU-11,Alton,") and not read(path).questions


def test_an_offer_that_cannot_help_hides_no_second_fibre(tmp_path):
    offers = [f"{ends},10,5,direct,1,80,could be bought" for ends in ("Alton,Barry", "Barry,Colne")]
    design = designs(north(tmp_path, "a cut fibre", *CHAIN, *offers))["North"]
    goods = [item for item in purchases.links_to_buy(design) if item.link.pair != {"Alton", "Colne"}]
    purchase = purchases.cheapest(design, goods, [()]).purchase
    assert [item.link.circuits for item in purchase or ()] == [2, 2]
