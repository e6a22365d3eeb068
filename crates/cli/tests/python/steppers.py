"""The controls of a regulator and of a capacitor, served by pymodbus. Both take only "raise" and "lower", and take time to move.

Usage: steppers.py HOST
Prints their port. Then answers each line of input, `look` or `INDEX MOOD`, with each one's position and count of commands.
"""

import asyncio
import json
import logging
import socket
import sys

from pymodbus.server import ModbusTcpServer
from pymodbus.simulator import DataType, SimData, SimDevice

TRAVEL_S = 1
COILS, DISCRETE_INPUTS, HOLDING_REGISTERS, INPUT_REGISTERS = 1, 2, 3, 4


class Control:
    def __init__(self):
        self.position, self.commands, self.mood = 0, 0, "well"

    def device(self, unit):
        bits, words = ([SimData(0, values=[value] * 32, datatype=kind)] for value, kind in [(False, DataType.BITS), (0, DataType.REGISTERS)])
        return SimDevice(unit, (bits, bits, words, words), action=self.access)

    async def access(self, code, _start, address, _count, registers, written):
        if not written:
            self.show(code, registers)
            return
        self.commands += 1
        if self.mood != "jammed":
            asyncio.get_running_loop().call_later(TRAVEL_S, self.move, self.direction(address, written[0]))
        if self.mood == "mute":
            await asyncio.sleep(5)

    def shown(self):
        return 0 if self.mood == "frozen" else self.position

    def move(self, direction):
        self.position += direction


class Regulator(Control):
    """Holding register 0 is 3 under remote control, and 17 takes 1 or -1. Input register 1 counts the positions from 1 to 33."""

    def show(self, code, registers):
        if code == HOLDING_REGISTERS:
            registers[0] = 1 if self.mood == "automatic" else 3
        elif code == INPUT_REGISTERS:
            registers[1] = 17 + self.shown()

    def direction(self, address, value):
        return {(17, 1): 1, (17, 0xFFFF): -1}[address, value]


class Capacitor(Control):
    """Discrete input 0 says that it is closed, and coil 2 that it is under remote control. Coil 0 closes it, and coil 1 trips it."""

    def show(self, code, registers):
        if code in (COILS, DISCRETE_INPUTS):
            registers[0] = self.shown() if code == DISCRETE_INPUTS else 4 * (self.mood != "automatic")

    def direction(self, address, value):
        return {(0, True): 1, (1, True): -1}[address, value]


async def main(host):
    with socket.create_server((host, 0)) as probe:
        address = probe.getsockname()
    controls = [Regulator(), Capacitor()]
    await ModbusTcpServer([control.device(unit) for unit, control in enumerate(controls, 1)], address=address).serve_forever(background=True)
    print([address[1]], flush=True)
    while line := await asyncio.to_thread(sys.stdin.readline):
        if line.strip() != "look":
            index, mood = line.split()
            controls[int(index)].mood = mood
            controls[int(index)].move(int(mood == "raised-by-hand"))
        print(json.dumps([[control.position, control.commands] for control in controls]), flush=True)


logging.disable(logging.ERROR)  # The driver resets every connection, which pymodbus would report.
asyncio.run(main(sys.argv[1]))
