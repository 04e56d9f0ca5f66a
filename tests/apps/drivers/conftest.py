from tests.gang.conftest import cluster, hosts, local

__all__ = ["cluster", "hosts", "local"]
