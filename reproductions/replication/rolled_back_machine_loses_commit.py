"""Like rolled_back_device_loses_commit, but the rollback also takes the node's `log-witness`."""
from harness import run_script
from rolled_back_device_loses_commit import check_promise

run_script(lambda cluster: check_promise(cluster, is_witness_lost=True))
