"""The operator's web console.

    trunk servers --> watch --> chronicle --> overview --> store --> site --> a browser, Prometheus
                                                                 --> page --> one HTML file

It only reads, and knows only what an operator may: the log, and what the servers say.
"""
