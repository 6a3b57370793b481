package main

import (
	"cmp"
	"os"
	"path/filepath"

	"github.com/rollcall/rollcall/internal/bench/report"
)

type reportCommand struct {
	Directories []string `arg:"" name:"dir" help:"The --output directory of each machine."`
	Report      string   `placeholder:"PATH" help:"Write the merged JSON report here."`
	Plot        string   `placeholder:"PATH" default:"latency.svg" help:"Write the SVG plot of join latency here. Empty for none."`
}

func (c *reportCommand) Run() error {
	result, err := report.MergeDirectories(c.Directories)
	if result == nil {
		return err
	}
	return cmp.Or(err, presentResult(result, outputPaths{Report: c.Report, Plot: c.Plot}))
}

// outputPaths names the files to write. An empty path writes none.
type outputPaths struct {
	Report, Plot string
}

func (p outputPaths) writeFiles(result *report.Result) error {
	if p.Report != "" {
		if err := report.WriteJSON(p.Report, result.BuildReport()); err != nil {
			return err
		}
	}
	if p.Plot == "" {
		return nil
	}
	if err := os.MkdirAll(filepath.Dir(p.Plot), 0o755); err != nil {
		return err
	}
	return os.WriteFile(p.Plot, result.DrawLatencyPlot(), 0o644)
}

// presentResult prints the summary and writes the files. It returns errViolation if there is any.
func presentResult(result *report.Result, paths outputPaths) error {
	summary := result.BuildReport()
	if err := summary.WriteSummary(os.Stdout); err != nil {
		return err
	}
	if err := paths.writeFiles(result); err != nil {
		return err
	}
	if summary.CountViolations() > 0 {
		return errViolation
	}
	return nil
}
