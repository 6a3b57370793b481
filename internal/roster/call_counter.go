package roster

// CallCounter counts the rosters that show at least one entry. Its zero value is ready for use.
type CallCounter struct{ count int }

// AddRoster makes c follow r, which must have no counter.
func (c *CallCounter) AddRoster(r *Roster) {
	r.callCounter = c
	c.count += min(r.shownCount, 1)
}

// RemoveRoster reverses AddRoster. It ignores a roster that c does not follow.
func (c *CallCounter) RemoveRoster(r *Roster) {
	if r.callCounter == c {
		r.callCounter = nil
		c.count -= min(r.shownCount, 1)
	}
}

// GetCount returns the number of added rosters whose Len is positive.
func (c *CallCounter) GetCount() int { return c.count }

func (r *Roster) addShownCount(countChange int) {
	if r.callCounter != nil {
		r.callCounter.count += min(r.shownCount+countChange, 1) - min(r.shownCount, 1)
	}
	r.shownCount += countChange
}
