"""A program's position that is restored together with its controller's disk image."""

from testbed.streams.cases.stage import A_WHILE, kinds, send_command
from testbed.streams.judge.record import DELIVERY
from testbed.streams.world import World
from tests.controller.open_bugs import demand, with_control


@with_control("restored-position-repeated-commands")
def test_a_command_that_an_image_has_logged_and_its_program_has_not_read_is_a_delivery_once(trigger):
    world = World.running("crash-4")
    keeper = world.add_reader("b")
    send_command(world)
    backup, position = world["b"].backup(), keeper._position
    command = send_command(world)
    backup = world["b"].backup() if trigger else backup
    world.crash("b")
    keeper._position = position
    world.restore("b", backup, is_copy=False)
    world.run(A_WHILE)
    demand(kinds(keeper, command).count(DELIVERY) == 1, "the command is a delivery twice")
