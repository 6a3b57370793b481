package report

import (
	"fmt"
	"html"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/rollcall/rollcall/internal/platform/terminal"
)

// The plot's area in pixels. Both axes are logarithmic: x in the share of slower joins.
const (
	plotLeft, plotRight = 70.0, 730.0
	plotTop, plotBottom = 50.0, 350.0
	// nineCount is the extent of the x axis: 4 ends it at the 99.99th percentile.
	nineCount    = 4
	legendHeight = 20
)

// seriesColors is the Okabe-Ito palette, which readers with colour blindness can tell apart.
var seriesColors = []string{"#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#000000"}

// DrawLatencyPlot returns an SVG image of each group's join-to-decrypt time by percentile.
func (r *Result) DrawLatencyPlot() []byte {
	var names []string
	lowDecade, highDecade := 1.0, 3.0
	for _, name := range slices.Sorted(maps.Keys(r.Load.Groups)) {
		latencies := &r.Load.Groups[name].Check.JoinToDecrypt
		if latencies.Summarize().Count > 0 {
			names = append(names, name)
			lowDecade = min(lowDecade, math.Floor(toDecades(latencies.GetQuantile(0))))
			highDecade = max(highDecade, math.Ceil(toDecades(latencies.GetQuantile(1))))
		}
	}
	getX := func(nines float64) float64 { return plotLeft + (plotRight-plotLeft)*nines/nineCount }
	getY := func(decades float64) float64 {
		return plotBottom - (plotBottom-plotTop)*(decades-lowDecade)/(highDecade-lowDecade)
	}

	svg := &strings.Builder{}
	drawText := func(x, y float64, anchor, text string) {
		fmt.Fprintf(svg, `<text x="%.1f" y="%.1f" text-anchor="%s">%s</text>`+"\n", x, y, anchor, html.EscapeString(terminal.Escape(text)))
	}
	drawLine := func(color string, width float64, coordinates ...float64) {
		fmt.Fprintf(svg, `<polyline fill="none" stroke="%s" stroke-width="%g" points="%s"/>`+"\n", color, width, strings.Trim(fmt.Sprintf("%.1f", coordinates), "[]"))
	}
	fmt.Fprintf(svg, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 770 %d" font-family="sans-serif" font-size="13">`+"\n", int(plotBottom)+60+legendHeight*len(names))
	svg.WriteString(`<rect width="100%" height="100%" fill="white"/>` + "\n")
	drawText(plotLeft, plotTop-22, "start", fmt.Sprintf("Join to decrypt in ms, by percentile: %s, seed %d", r.ScenarioName, r.Seed))
	for decade := lowDecade; decade <= highDecade; decade++ {
		for _, factor := range []float64{1, 2, 5} {
			if decades := decade + math.Log10(factor); decades <= highDecade {
				drawLine("#dddddd", 1, plotLeft, getY(decades), plotRight, getY(decades))
				drawText(plotLeft-8, getY(decades)+4, "end", fmt.Sprintf("%g", factor*math.Pow(10, decade)))
			}
		}
	}
	for _, percentile := range []float64{0, 50, 90, 99, 99.9, 99.99} {
		x := getX(-math.Log10(1 - percentile/100))
		drawLine("#dddddd", 1, x, plotTop, x, plotBottom)
		drawText(x, plotBottom+20, "middle", fmt.Sprintf("p%g", percentile))
	}
	for index, name := range names {
		latencies := &r.Load.Groups[name].Check.JoinToDecrypt
		var coordinates []float64
		const pointCount = 200
		for point := range pointCount + 1 {
			nines := nineCount * float64(point) / pointCount
			coordinates = append(coordinates, getX(nines), getY(toDecades(latencies.GetQuantile(1-math.Pow(10, -nines)))))
		}
		color, y := seriesColors[index%len(seriesColors)], plotBottom+50+float64(legendHeight*index)
		drawLine(color, 2, coordinates...)
		drawLine(color, 2, plotLeft, y-4, plotLeft+24, y-4)
		summary := latencies.Summarize()
		drawText(plotLeft+32, y, "start", fmt.Sprintf("%s: %d joins, p50 %.0f ms, p99 %.0f ms, max %.0f ms", name, summary.Count, summary.P50, summary.P99, summary.Max))
	}
	svg.WriteString("</svg>\n")
	return []byte(svg.String())
}

// toDecades returns the decimal logarithm of latency in milliseconds, and 0 below one millisecond.
func toDecades(latency time.Duration) float64 { return math.Log10(max(latency.Seconds()*1000, 1)) }
