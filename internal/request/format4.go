package request

// ConvertFormat4 returns the Claim or Poll for which format 4 has a Stop, and any other record unchanged.
func (record *Record) ConvertFormat4() *Record {
	switch stop := record.GetStop(); {
	case stop.GetFormat4Claimant() != "":
		return &Record{Operation: &Record_Claim{Claim: &Claim{Serial: stop.Serial, Claimant: stop.Format4Claimant}}}
	case stop.GetIsFormat4Poll():
		return &Record{Operation: &Record_Poll{Poll: &Poll{Serial: stop.Serial}}}
	default:
		return record
	}
}
