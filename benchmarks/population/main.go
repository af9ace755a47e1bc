// Command population turns the backup of a short "acfl bench" run into that of a cluster which
// knows every one of the benchmark's clients.
//
//	go run ./benchmarks/population -clients 20000000 < small.backup > large.backup
package main

import (
	"flag"
	"log"
	"os"

	"github.com/acfl/acfl/internal/tools/bench"
)

func main() {
	clientCount := flag.Uint("clients", 20_000_000, "the --clients of acfl bench")
	flag.Parse()
	if err := bench.AddKnownClients(os.Stdin, os.Stdout, int(*clientCount)); err != nil {
		log.Fatal(err)
	}
}
