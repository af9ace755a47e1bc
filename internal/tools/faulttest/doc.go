// Package faulttest holds tests only. They run whole nodes, HTTP server included, on a simulated network,
// clock and disk, under the load and the checkers of package verify.
//
//	go test ./internal/tools/faulttest                                            the short run
//	go test ./internal/tools/faulttest -run Schedule -first-seed 100 -seeds 50    more schedules
//	go test ./internal/tools/faulttest -run Step -every-step                      a crash at every step
//	go test ./internal/tools/faulttest -run Mutation -mutations                   each planted bug must be found
//
// A seed fixes the clients and the sequence of faults, but not the order in which goroutines run,
// so repeat a failing seed with -count. With -artifacts the nodes' log is kept,
// and with -tags invariants they check their ledgers after each command.
package faulttest
