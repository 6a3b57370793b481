package tcp

import "time"

// GetInputSilence returns the time since the kernel last received data, whether or not it has been read. Bare acknowledgements do not count.
func (c *Conn) GetInputSilence() (silence time.Duration, isKnown bool) {
	controlSocket(c, func(descriptor uintptr) {
		info := readTCPInfo(descriptor)
		silence, isKnown = time.Duration(info.Last_data_recv)*time.Millisecond, info.Data_segs_in > 0
	})
	return silence, isKnown
}
