from splitledger.cli import program

program()
