"""The commands that use a trained model, and the baselines that it is compared with."""

import typer

from splitledger.cli.results import comparing, evaluating, exporting, predicting, studies

app = typer.Typer()
for group in (evaluating, comparing, predicting, exporting, studies):
    app.add_typer(group.app)
