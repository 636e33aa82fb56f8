# Draws journal/scale.png. Run it in this folder: gnuplot plot.gnuplot
# Where several generators shared a run, rates.tsv has their merged or median figures, or the worse of two.
set terminal pngcairo size 1400,400 font "sans,10"
set output "../../journal/scale.png"
set multiplot layout 1,3
set grid
set logscale y

set title "Time for each batch of 200 genomes"
set xlabel "batch"
set ylabel "seconds"
set yrange [8:150]
plot "batches.tsv" skip 1 using 1:2 with linespoints pointtype 7 pointsize 0.6 title "25 machines", \
  "" skip 1 using 1:3 with linespoints pointtype 5 pointsize 0.6 title "100 machines"

set key top left
set logscale x
set title "p99 of a census"
set xlabel "censuses a second"
set ylabel "ms"
set xrange [400:40000]
set yrange [30:20000]
plot for [machines in "25 100 400"] "rates.tsv" skip 1 using ($1 == machines + 0 ? $2 : NaN):4 \
  with linespoints pointtype 7 title machines . " machines"

set title "Peak rate with p99 under 1 s"
set xlabel "one-core machines"
set ylabel "censuses a second"
set xrange [20:500]
set yrange [2000:80000]
plot "peaks.tsv" skip 1 using 1:2 with linespoints pointtype 7 title "measured", \
  3500 * x / 25 dashtype 2 title "linear from 25"
unset multiplot
