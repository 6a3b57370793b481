package budget

import "time"

const (
	// A block is the measurements of one second. A limit of the host leaves one of backgroundBlockCount without a loss,
	// because the rate needs 3 s to return to where it failed.
	blockSize            = int(time.Second / measurementInterval)
	backgroundBlockCount = 5
	// backgroundMargin multiplies the background loss, which is the least of several noisy values.
	backgroundMargin = 2
)

// lossTotals has the sampled accounts, those of them with a loss, and the sum of their loss shares.
type lossTotals struct {
	accountCount, lossyCount int
	shareSum                 float64
}

func (t lossTotals) getMeanShare() float64 { return t.shareSum / float64(max(t.accountCount, 1)) }

// backgroundLoss estimates the loss that no decrease of the rate ends, such as that of the devices' own paths. It is pure.
type backgroundLoss struct {
	blocks           [backgroundBlockCount]lossTotals
	current          lossTotals
	measurementCount int
}

func (l *backgroundLoss) observeSamples(sampled lossTotals) {
	l.current.accountCount += sampled.accountCount
	l.current.shareSum += sampled.shareSum
	if l.measurementCount++; l.measurementCount%blockSize == 0 {
		l.blocks[l.measurementCount/blockSize%backgroundBlockCount], l.current = l.current, lossTotals{}
	}
}

// estimateShare returns the loss that the background explains. A heavy loss is the host's, and explains none.
func (l *backgroundLoss) estimateShare() float64 {
	minShare := maxToleratedLossShare / backgroundMargin
	for _, block := range l.blocks {
		if block.getMeanShare() >= maxToleratedLossShare {
			return 0
		}
		minShare = min(minShare, block.getMeanShare())
	}
	return backgroundMargin * minShare
}
