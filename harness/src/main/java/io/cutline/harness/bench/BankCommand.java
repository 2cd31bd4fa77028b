package io.cutline.harness.bench;

import io.cutline.harness.dashboards.Bank;
import io.cutline.harness.dashboards.Company;
import picocli.CommandLine.Command;

@Command(name = "bank", description = "Runs a retail bank's app and its fraud analysts' dashboards.")
final class BankCommand extends DashboardsCommand {
    @Override
    Company company(double scale) {
        return new Bank(scale, seed);
    }
}
