package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
)

// checkReportDirectory reports a mistyped --report path before a long run, not after it.
func checkReportDirectory(reportFile string) error {
	if info, err := os.Stat(reportFile); err == nil && info.IsDir() {
		return fmt.Errorf("--report: %s is a directory, expected a file name", reportFile)
	}
	if _, err := os.Stat(filepath.Dir(reportFile)); err != nil {
		return fmt.Errorf("--report: %w", err)
	}
	return nil
}

// writeReport writes report as JSON, unless reportFile is empty.
func writeReport(reportFile string, report any) error {
	if reportFile == "" {
		return nil
	}
	content, err := json.MarshalIndent(report, "", "  ")
	if err == nil {
		err = os.WriteFile(reportFile, append(content, '\n'), 0o644)
	}
	if err != nil {
		return fmt.Errorf("--report: %w", err)
	}
	return nil
}
