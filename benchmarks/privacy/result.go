package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"text/tabwriter"
)

type result struct{ Initial, Final []communityLoss }

// communityLoss holds mean test losses: under the models that the clients are served, and for a dialect under its language's.
type communityLoss struct {
	Name           string
	Served, Parent float64
}

func formatResultPath(method string) string {
	return filepath.Join(*resultDirectory, fmt.Sprintf("%s-%d.json", method, *seed))
}

func writeResult(method string, r result) error {
	encoded, err := json.Marshal(r)
	return errors.Join(err, os.MkdirAll(*resultDirectory, 0o750), os.WriteFile(formatResultPath(method), encoded, 0o600))
}

// printComparison prints nothing until every method has a result for the seed.
func printComparison() error {
	results := map[string]*result{}
	for _, method := range allMethods {
		encoded, err := os.ReadFile(formatResultPath(method))
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		results[method] = &result{}
		if err := errors.Join(err, json.Unmarshal(encoded, results[method])); err != nil {
			return err
		}
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "community\tinitial\tprivate\tplain\tglobal\tshare of the gain\tover the private parent\tover the plain parent")
	for index, private := range results[methodPrivate].Final {
		initial, plain := results[methodPrivate].Initial[index].Served, results[methodPlain].Final[index]
		parentShares := "\t"
		if gain := plain.Parent - plain.Served; gain > 0 {
			parentShares = fmt.Sprintf("%.1f%%\t%.1f%%", 100*(private.Parent-private.Served)/gain, 100*(plain.Parent-private.Served)/gain)
		}
		fmt.Fprintf(table, "%s\t%.3f\t%.3f\t%.3f\t%.3f\t%.1f%%\t%s\n", private.Name, initial, private.Served, plain.Served,
			results[methodGlobal].Final[index].Served, 100*(initial-private.Served)/(initial-plain.Served), parentShares)
	}
	return table.Flush()
}
