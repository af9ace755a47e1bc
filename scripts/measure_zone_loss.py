#!/usr/bin/env python3
"""Runs 12 nodes in 3 zones at 1/16 of the target's bytes, and injects faults.

It prints the goodput and the p99 of each phase. Each node has its own network namespace with a
tbf-limited link, its own cpu cgroup and its own tmpfs. The run takes 12 cores and 36 GB of memory.
Requires root, ip, tc, unshare, nsenter and the cpu controller of cgroup v1.
The exit status is 1 unless acfl bench verifies the run, which includes acknowledged == applied.

Environment (see SETTINGS for the defaults):
  ACFL, ACFL_PORT     the binary of the nodes, and the first of 2 ports
  GENERATOR           the binary of the load generator (default ACFL)
  PHASES              NAME:SECONDS,...; NAME contains "zone" if zone c is down,
                      "outage" if all nodes are, and "starved" if STARVED_CORES applies
  STARVED_CORES       NODE:CORES,...
  TEMPLATE_DIRECTORY  keeps the aged cluster (5 GB), from which later runs start
  OUTPUT_DIRECTORY    keeps the logs, the samples and the report, for summarize_zone_loss.py
  PROFILE_SECONDS     comma-separated times at which CPU profiles and goroutine dumps are saved
  RATE                the uploads that are offered in a second
  BENCH_FLAGS         further flags of acfl bench, such as --paced
"""

import concurrent.futures
import json
import os
import re
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections.abc import Iterable
from typing import Any

SETTINGS = {
    "ACFL_PORT": "21000",
    "PHASES": "warm_up:15,all_up:25,zone+starved:200,healed:60",
    "STARVED_CORES": "1:0.3,2:0.5",
    "GROUP_COUNT": "60",
    "PARAMETER_COUNT": "1600000",
    "RATE": "167",
    "MAX_IN_FLIGHT": "2350",
    "NODE_CORES": "0.8",
    "NODE_GOMAXPROCS": "4",
    "LINK_MBIT": "300",
    "MEMORY_MIB": "1524",
    "DISK_MIB": "2500",
    "PROFILE_SECONDS": "",
    "PROFILE_NODES": "1,2,4",
    "BENCH_FLAGS": "--random-nodes",
}
SETTINGS = {name: os.environ.get(name, default) for name, default in SETTINGS.items()}
NODES = range(1, 13)
ZONE_C = [node for node in NODES if node % 3 == 0]
CFS_PERIOD_US, SAMPLE_INTERVAL_S = 20000, 5
PORT = int(SETTINGS["ACFL_PORT"])


def run_command(command: str) -> None:
    subprocess.run(command, shell=True, check=True)


def read_file(path: str) -> str:
    with open(path) as file:
        return file.read()


def write_file(path: str, text: str) -> None:
    with open(path, "w") as file:
        file.write(text)


def get_node_resource(operator_directory: str, url: str, timeout_s: float) -> bytes:
    """Returns the body at url, or no bytes if the node does not answer within timeout_s."""
    context = ssl.create_default_context(cafile=f"{operator_directory}/shared/ca.pem")
    headers = {"Authorization": "Bearer " + read_file(f"{operator_directory}/admin-token").strip()}
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
    )
    try:
        return opener.open(urllib.request.Request(url, headers=headers), timeout=timeout_s).read()
    except OSError:
        return b""


def parse_metrics(body: bytes) -> dict[str, float]:
    pairs = (
        line.rsplit(" ", 1)
        for line in body.decode().splitlines()
        if line.startswith(("acfl", "go_gc_duration"))
        and not re.search("_bucket|^acfl_group_", line)
    )
    return {name: float(value) for name, value in pairs}


def sample_process(pid: int) -> dict[str, Any]:
    fields = read_file(f"/proc/{pid}/stat").split()
    cpu_s = (int(fields[13]) + int(fields[14])) / 100
    return {"pid": pid, "cpu_s": cpu_s, "rss_bytes": int(fields[23]) * 4096}


class Cluster:
    def __init__(self, binary: str, work_directory: str, output_directory: str) -> None:
        self.binary, self.output_directory = binary, output_directory
        self.directory = f"{work_directory}/cluster"
        self.operator_directory = f"{self.directory}/operator"
        self.namespace_directory = f"{work_directory}/namespaces"
        self.cgroup = f"/sys/fs/cgroup/cpu/acfl-zone-loss-{os.getpid()}"
        self.processes = {}

    def run_in_node(self, node: int, command: str) -> None:
        run_command(f"nsenter --net={self.namespace_directory}/{node} sh -ec '{command}'")

    def create_machines(self) -> None:
        os.makedirs(self.namespace_directory)
        run_command("ip link set lo up; ip link add name bridge0 mtu 60000 type bridge")
        run_command("ip address add 10.99.0.100/24 dev bridge0; ip link set bridge0 up")
        for node in NODES:
            os.makedirs(f"{self.cgroup}/{node}")
            write_file(f"{self.cgroup}/{node}/cpu.cfs_period_us", str(CFS_PERIOD_US))
            os.makedirs(f"{self.directory}/node-{node}")
            namespace = f"{self.namespace_directory}/{node}"
            run_command(
                f"mount -t tmpfs -o size={SETTINGS['DISK_MIB']}m tmpfs {self.directory}/node-{node}"
            )
            run_command(f"touch {namespace}; unshare --net={namespace} true")
            run_command(
                f"ip link add name port{node} mtu 60000 type veth peer name eth0 mtu 60000 netns "
                f"{namespace}"
            )
            run_command(f"ip link set port{node} master bridge0 up")
            self.run_in_node(
                node,
                f"ip link set lo up; ip address add 10.99.0.{node}/24 dev eth0; ip link set eth0 "
                "up",
            )

    def limit_links(self, rate_mbit: str | int) -> None:
        for node in NODES:
            qdisc = f"root tbf rate {rate_mbit}mbit burst 256k latency 100ms"
            self.run_in_node(node, f"tc qdisc replace dev eth0 {qdisc}")
            run_command(f"tc qdisc replace dev port{node} {qdisc}")

    def limit_cores(self, node: int, core_count: float) -> None:
        write_file(f"{self.cgroup}/{node}/cpu.cfs_quota_us", str(int(core_count * CFS_PERIOD_US)))

    def configure_nodes(self, **values: object) -> None:
        for node in NODES:
            path = f"{self.directory}/node-{node}/acfl.toml"
            text = read_file(path)
            for name, value in values.items():
                text = re.sub(rf"(?m)^{name} = .*$", f"{name} = {value}", text)
            write_file(path, text)

    def start_node(self, node: int) -> None:
        command = (
            f"echo $$ >{self.cgroup}/{node}/cgroup.procs; exec nsenter "
            f"--net={self.namespace_directory}/{node} "
            f"{self.binary} serve --config {self.directory}/node-{node}/acfl.toml "
            f"2>>{self.output_directory}/node-{node}.log"
        )
        self.processes[node] = subprocess.Popen(
            ["sh", "-c", command], env=dict(os.environ, GOMAXPROCS=SETTINGS["NODE_GOMAXPROCS"])
        )

    def start_nodes(self) -> None:
        for node in NODES:
            self.start_node(node)
        command = [self.binary, "cluster", "status", "--operator-dir", self.operator_directory]
        for _ in range(120):
            if subprocess.run(command, capture_output=True).returncode == 0:
                return
            time.sleep(0.5)
        raise RuntimeError("acfl cluster status failed in 120 attempts")

    def stop_nodes(self, nodes: Iterable[Any], signal_number: int = signal.SIGKILL) -> None:
        processes = [self.processes.pop(node) for node in list(nodes)]
        for process in processes:
            process.send_signal(signal_number)
        for process in processes:
            process.wait()

    def delete_cgroups(self) -> None:
        for path in [f"{self.cgroup}/{node}" for node in NODES] + [self.cgroup]:
            if os.path.isdir(path):
                os.rmdir(path)

    def get_resource(self, node: int, path: str, timeout_s: float = 4) -> bytes:
        url = f"https://10.99.0.{node}:{PORT}{path}"
        return get_node_resource(self.operator_directory, url, timeout_s)

    def sample_node(self, node: int) -> dict[str, Any] | None:
        process = self.processes.get(node)
        if process is None:
            return None
        if process.poll() is not None:
            return {"node": node, "time": time.time(), "exit_status": process.returncode}
        statistics = dict(
            line.split() for line in read_file(f"{self.cgroup}/{node}/cpu.stat").splitlines()
        )
        link = (
            next(
                line
                for line in read_file(f"/proc/{process.pid}/net/dev").splitlines()
                if "eth0" in line
            )
            .split(":")[1]
            .split()
        )
        sample = {
            "node": node,
            "time": time.time(),
            **sample_process(process.pid),
            "throttled_s": int(statistics["nr_throttled"]) * CFS_PERIOD_US / 1e6,
            "received_bytes": int(link[0]),
            "sent_bytes": int(link[8]),
            "disk_bytes": shutil.disk_usage(f"{self.directory}/node-{node}").used,
        }
        sample["metrics"] = parse_metrics(self.get_resource(node, "/metrics"))
        if node == 4:
            sample["groups"] = json.loads(self.get_resource(node, "/v1/groups") or "{}").get(
                "groups", []
            )
        return sample

    def save_profiles(self, node: int, second: int) -> None:
        for name, path in [
            (f"goroutines-{index}.txt", "goroutine?debug=1") for index in range(3)
        ] + [("cpu.pprof", "profile?seconds=15")]:
            with open(f"{self.output_directory}/node-{node}-{second}-{name}", "wb") as file:
                file.write(self.get_resource(node, f"/debug/pprof/{path}", 40))
            time.sleep(2)


def load_aged_cluster(cluster: Cluster, template_directory: str, bench_flags: list[str]) -> None:
    """Copies template_directory to the disks. If it is absent, first ages a task without limits."""
    if os.path.exists(f"{template_directory}/history.json"):
        run_command(
            f"ls {template_directory} | xargs -P 12 -I % cp -a {template_directory}/% "
            f"{cluster.directory}/"
        )
        return
    hosts = ",".join(f"10.99.0.{node}:{PORT}" for node in NODES)
    run_command(
        f"{cluster.binary} init --output-dir {template_directory} --hosts {hosts} --zones a,b,c "
        ">/dev/null"
    )
    run_command(f"cp -a {template_directory}/. {cluster.directory}/; rm -r {template_directory}/*")
    cluster.configure_nodes(
        initial_seeds=SETTINGS["GROUP_COUNT"],
        memory_bytes=int(SETTINGS["MEMORY_MIB"]) << 20,
        enable_profiling="true",
    )
    cluster.start_nodes()
    subprocess.run(
        [os.environ.get("GENERATOR", cluster.binary), "bench", "age", *bench_flags], check=True
    )
    cluster.stop_nodes(NODES, signal.SIGTERM)
    run_command(
        f"cp -a {cluster.directory}/. {template_directory}/; rm "
        f"{cluster.output_directory}/node-*.log"
    )


def apply_phase(cluster: Cluster, name: str) -> None:
    starved_cores = {
        int(node): float(cores)
        for node, cores in (item.split(":") for item in SETTINGS["STARVED_CORES"].split(","))
    }
    for node in NODES:
        cluster.limit_cores(
            node,
            starved_cores[node]
            if "starved" in name and node in starved_cores
            else float(SETTINGS["NODE_CORES"]),
        )
    for node in NODES:
        is_down = "outage" in name or ("zone" in name and node in ZONE_C)
        if is_down and node in cluster.processes:
            cluster.stop_nodes([node])
        elif not is_down and node not in cluster.processes:
            cluster.start_node(node)


def run_phases(cluster: Cluster, bench_flags: list[str]) -> int:
    phases = [
        (name, int(seconds))
        for name, seconds in (item.split(":") for item in SETTINGS["PHASES"].split(","))
    ]
    start_time, output_directory = int(time.time()) + 8, cluster.output_directory
    write_file(
        f"{output_directory}/run.json",
        json.dumps({"start_time": start_time, "phases": phases, "settings": SETTINGS}),
    )
    with open(f"{output_directory}/bench.txt", "w") as bench_output:
        cluster.processes["generator"] = generator = subprocess.Popen(
            [
                os.environ.get("GENERATOR", cluster.binary),
                "bench",
                *bench_flags,
                "--start-at",
                str(start_time),
                "--warm-up",
                "0s",
                "--duration",
                f"{sum(seconds for _, seconds in phases)}s",
                "--drain",
                "120s",
                "--max-in-flight",
                SETTINGS["MAX_IN_FLIGHT"],
                "--report",
                f"{output_directory}/report.json",
                *SETTINGS["BENCH_FLAGS"].split(),
            ],
            stdout=bench_output,
            stderr=subprocess.STDOUT,
            env=dict(os.environ, GOMAXPROCS="4"),
        )
    names = [name for name, seconds in phases for _ in range(seconds)]
    with (
        open(f"{output_directory}/samples.jsonl", "w") as samples,
        concurrent.futures.ThreadPoolExecutor(48) as pool,
    ):
        pending = []
        for second, name in enumerate([*names, names[-1]]):
            time.sleep(max(0, start_time + second - time.time()))
            if generator.poll() is not None:
                break
            apply_phase(cluster, name)
            if second % SAMPLE_INTERVAL_S == 0:
                pending += [(second, pool.submit(cluster.sample_node, node)) for node in NODES]
            if str(second) in SETTINGS["PROFILE_SECONDS"].split(","):
                for node in SETTINGS["PROFILE_NODES"].split(","):
                    threading.Thread(
                        target=cluster.save_profiles, args=(int(node), second), daemon=True
                    ).start()
        for second, future in pending:
            if future.exception() is None and future.result():
                samples.write(json.dumps(dict(future.result(), second=second)) + "\n")
    # The drain and the verification run without faults or limits.
    apply_phase(cluster, "healed")
    cluster.limit_links(10000)
    for node in NODES:
        cluster.limit_cores(node, 4)
    return generator.wait(timeout=240)


def main() -> int:
    if "ACFL_WORK_DIRECTORY" not in os.environ:
        with tempfile.TemporaryDirectory() as work_directory:
            command = ["unshare", "--net", "--mount", sys.executable, os.path.abspath(__file__)]
            child = subprocess.Popen(
                command, env=dict(os.environ, ACFL_WORK_DIRECTORY=work_directory)
            )
            for signal_number in signal.SIGTERM, signal.SIGINT:
                signal.signal(signal_number, lambda *_: child.terminate())
            return child.wait()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    work_directory = os.environ["ACFL_WORK_DIRECTORY"]
    output_directory = os.path.abspath(
        os.environ.get("OUTPUT_DIRECTORY", f"{work_directory}/output")
    )
    os.makedirs(output_directory)
    cluster = Cluster(os.path.abspath(os.environ["ACFL"]), work_directory, output_directory)
    bench_flags = [
        "--operator-dir",
        cluster.operator_directory,
        "--keyboard",
        "--history",
        f"{cluster.directory}/history.json",
        "--parameters",
        SETTINGS["PARAMETER_COUNT"],
        "--groups",
        SETTINGS["GROUP_COUNT"],
        "--rate",
        SETTINGS["RATE"],
    ]
    try:
        cluster.create_machines()
        load_aged_cluster(
            cluster,
            os.path.abspath(os.environ.get("TEMPLATE_DIRECTORY", f"{work_directory}/template")),
            bench_flags,
        )
        cluster.configure_nodes(memory_bytes=int(SETTINGS["MEMORY_MIB"]) << 20)
        cluster.limit_links(SETTINGS["LINK_MBIT"])
        cluster.start_nodes()
        exit_status = run_phases(cluster, bench_flags)
    finally:
        cluster.stop_nodes(cluster.processes)
        cluster.delete_cgroups()
    subprocess.run(
        [
            sys.executable,
            os.path.join(os.path.dirname(os.path.abspath(__file__)), "summarize_zone_loss.py"),
            output_directory,
        ]
    )
    return exit_status


if __name__ == "__main__":
    sys.exit(main())
